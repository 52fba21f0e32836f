import { Aborted, BatonClient, type Read, Rejected, type Watch } from "baton-client";
import { Checkout, Event, Section } from "./kestrel.js";
import { type Actions, draw, nameOfSeat, type Page } from "./view.js";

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
  bought: [],
  isBuying: false,
  brokenWatches: new Set(),
  notice: "",
};
const actions: Actions = { showSection, toggleSeat, buy };
const baton = new BatonClient({
  urls: [location.origin],
  deadlineMillis: Number.POSITIVE_INFINITY,
  token: import.meta.env.VITE_BATON_TOKEN,
});
let sectionWatch: Watch | undefined;

function follow<R>(name: string, read: Read<R>, update: (result: R) => void): Watch {
  const report = (error: Error): void => tell(`The ${name} cannot be shown: ${error.message}`);
  const watch = baton.watch(
    read,
    (result) => {
      update(result);
      draw(page, actions);
    },
    {
      onConnection(isLive): void {
        if (isLive) page.brokenWatches.delete(name);
        else page.brokenWatches.add(name);
        draw(page, actions);
      },
    },
  );
  watch.ended.catch(report);
  return watch;
}

function tell(notice: string): void {
  page.notice = notice;
  draw(page, actions);
}

function showSection(section: number): void {
  sectionWatch?.close();
  Object.assign(page, { section, seats: "", chosen: new Set() });
  sectionWatch = follow("section", Section.seatMap(`${page.event}.${section}`), (map) => {
    page.centsPerSeat = map?.centsPerSeat ?? 0n;
    page.seats = map?.seats ?? "";
    dropTakenSeats();
  });
  tell("");
}

/** During a purchase, the seats may be taken by this very buyer, and its reply will say so. */
function dropTakenSeats(): void {
  for (const seat of page.isBuying ? [] : page.chosen) {
    if (page.seats[seat] !== ".") {
      page.chosen.delete(seat);
      page.notice = `Someone has just taken seat ${nameOfSeat(seat)}.`;
    }
  }
}

function toggleSeat(seat: number): void {
  if (!page.chosen.delete(seat)) page.chosen.add(seat);
  tell("");
}

/** The client repeats the call under one ID for as long as it takes, so the buyer pays once. */
async function buy(): Promise<void> {
  const seats = Array.from(page.chosen, (number) => ({ section: page.section, number }));
  page.isBuying = true;
  tell("");
  try {
    await baton.call(Checkout.pick({ buyer: page.buyer, walletIndex: 0, event: page.event, seats }));
    page.bought.push(...seats);
    page.chosen.clear();
    page.notice = `You have bought ${seats.map(({ number }) => nameOfSeat(number)).join(", ")}. Enjoy the show!`;
  } catch (error) {
    page.notice = explain(error);
  }
  page.isBuying = false;
  dropTakenSeats();
  draw(page, actions);
}

function explain(error: unknown): string {
  if (error instanceof Aborted)
    return `Nothing was bought: ${error.type === "kestrel.SoldOut" ? "a seat has just gone" : error.detail}.`;
  if (error instanceof Rejected) return `Nothing was bought: ${error.message}.`;
  return "We could not confirm your purchase. Check your orders before you try again.";
}

follow("event", Event.freeBySection(page.event), (free) => {
  page.freeBySection = free ?? [];
});
showSection(0);
