// A worker answers no other origin, so the page's own server passes on the routes that the client uses.
// The header that xfwd adds keeps a worker without tokens from taking visitors for its operator.
export default {
  server: {
    host: "127.0.0.1",
    proxy: {
      "^/v1/(batch|requests|runs|watch)\\b": { target: process.env.BATON_URL || "http://127.0.0.1:8080", xfwd: true },
    },
  },
};
