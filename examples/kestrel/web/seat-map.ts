import { Aborted, BatonClient, Rejected } from "baton-client";
import { Checkout, SeatMaps } from "./kestrel.js";
import { type Actions, draw, nameOfSeat, type Page } from "./view.js";

const POLL_MILLIS = 500;
/** The map is no longer live once a read has taken this long. */
const OVERDUE_MILLIS = 2_000;

/** A purchase that has no reply yet. The tab stores it, so that a reload sends it again under the same ID. */
interface Purchase {
  readonly id: string;
  readonly section: number;
  readonly numbers: number[];
}

// Kestrel has no sign-in. A real shop would choose the buyer on its own server.
const query = new URLSearchParams(location.search);
const page: Page = {
  event: query.get("event") ?? "gala",
  buyer: query.get("buyer") ?? "ada",
  freeBySection: [],
  section: 0,
  centsPerSeat: 0n,
  seats: "",
  chosen: new Set(),
  isBuying: false,
  connection: "Connecting…",
  problem: "",
  notice: "",
};
const actions: Actions = { showSection, toggleSeat, buy };
const baton = new BatonClient({
  urls: [location.origin],
  deadlineMillis: Number.POSITIVE_INFINITY,
  token: import.meta.env.VITE_BATON_TOKEN,
});
const purchaseKey = JSON.stringify(["purchase", page.event, page.buyer]);
let following: AbortController | undefined;

/**
 * Reads the section again and again, until another is shown. A watch would hold a connection, and with only
 * six of those in HTTP/1.1, a few tabs would leave none for a purchase.
 */
async function showSection(section: number): Promise<void> {
  following?.abort();
  following = new AbortController();
  const { signal } = following;
  while (!signal.aborted) {
    await refresh(section, signal);
    await new Promise((resolve) => setTimeout(resolve, POLL_MILLIS));
  }
}

async function refresh(section: number, superseded: AbortSignal): Promise<void> {
  const update = (news: Partial<Page>): void => {
    if (superseded.aborted) return;
    Object.assign(page, news);
    dropTakenSeats();
    draw(page, actions);
  };
  const overdue = setTimeout(() => update({ connection: "Reconnecting…" }), OVERDUE_MILLIS);
  try {
    const map = await baton.call(SeatMaps.forBuyer({ buyerId: page.buyer, event: page.event, sectionNumber: section }));
    const move = section === page.section ? {} : { section, chosen: new Set<number>(), notice: "" };
    const seats = map?.seats ?? "";
    const freeBySection = map?.freeBySection ?? [];
    update({ ...move, seats, freeBySection, centsPerSeat: map?.centsPerSeat ?? 0n, connection: "Live", problem: "" });
  } catch (error) {
    update({ connection: "Not live", problem: `The seats cannot be shown: ${(error as Error).message}` });
  } finally {
    clearTimeout(overdue);
  }
}

function tell(notice: string): void {
  page.notice = notice;
  draw(page, actions);
}

/** During a purchase, the seats may be taken by this very buyer, and its reply will say so. */
function dropTakenSeats(): void {
  for (const seat of page.isBuying || page.seats === "" ? [] : page.chosen) {
    if (page.seats[seat] !== ".") {
      page.chosen.delete(seat);
      const who = page.seats[seat] === "o" ? "You have" : "Someone has";
      page.notice = `${who} just taken seat ${nameOfSeat(seat)}.`;
    }
  }
}

function toggleSeat(seat: number): void {
  if (!page.chosen.delete(seat)) page.chosen.add(seat);
  tell("");
}

/** The client repeats the call under one ID for as long as it takes, so the buyer pays once. */
async function buy(earlierId?: string): Promise<void> {
  const { section } = page;
  const numbers = [...page.chosen];
  const seats = numbers.map((number) => ({ section, number }));
  const call = Checkout.pick({ buyer: page.buyer, walletIndex: 0, event: page.event, seats });
  const purchase: Purchase = { id: earlierId ?? call.id, section, numbers };
  sessionStorage.setItem(purchaseKey, JSON.stringify(purchase));
  page.isBuying = true;
  tell("");
  void showSection(section); // Another section may be on its way.
  try {
    await baton.call(call.withId(purchase.id));
    // The reply to an earlier try may be old, and its order cancelled since.
    if (!earlierId) page.seats = Array.from(page.seats, (mark, seat) => (page.chosen.has(seat) ? "o" : mark)).join("");
    page.chosen.clear();
    page.notice = `You have bought ${numbers.map(nameOfSeat).join(", ")}. Enjoy the show!`;
  } catch (error) {
    page.notice = explain(error, earlierId !== undefined);
  }
  sessionStorage.removeItem(purchaseKey);
  page.isBuying = false;
  dropTakenSeats();
  draw(page, actions);
  void showSection(section); // A read that is under way may be older than the purchase.
}

function explain(error: unknown, mayHaveRunEarlier: boolean): string {
  if (error instanceof Aborted)
    return `Nothing was bought: ${error.type === "kestrel.SoldOut" ? "a seat has just gone" : error.detail}.`;
  if (error instanceof Rejected && !mayHaveRunEarlier) return `Nothing was bought: ${error.message}.`;
  return "We could not confirm your purchase. Check your orders before you try again.";
}

const unanswered: Purchase | null = JSON.parse(sessionStorage.getItem(purchaseKey) ?? "null");
if (unanswered) {
  Object.assign(page, { section: unanswered.section, chosen: new Set(unanswered.numbers) });
  void buy(unanswered.id);
} else {
  void showSection(0);
}
