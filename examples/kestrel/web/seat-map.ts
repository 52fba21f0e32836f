import { Aborted, BatonClient, Expired, Rejected } from "baton-client";
import { BoxOffice } from "./kestrel.js";
import { signIn } from "./sign-in.js";
import { type Actions, type Choice, draw, nameOfSeat, type Page, showProblem } from "./view.js";

const POLL_MILLIS = 500;
/** The map is no longer live once a read has taken this long. */
const OVERDUE_MILLIS = 2_000;

/** What the tab stores, so that a reload shows the same basket, and sends a purchase again under the same ID. */
type Kept = Pick<Page, "section" | "basket" | "purchaseId">;

const session = await signIn().catch((error: Error) => {
  showProblem(`You cannot sign in: ${error.message}`);
  throw error;
});
const event = new URLSearchParams(location.search).get("event") ?? "gala";
const buyer = session.subject;
const storageKey = JSON.stringify(["basket", event, buyer]);
const kept: Kept = JSON.parse(sessionStorage.getItem(storageKey) ?? "null") ?? { section: 0, basket: [] };
const page: Page = {
  ...kept,
  event,
  buyer,
  freeBySection: [],
  centsPerSeat: 0,
  seats: "",
  isBuying: false,
  connection: "Connecting…",
  problem: "",
  notice: "",
};
const actions: Actions = { showSection, toggleSeat, buy };
const baton = new BatonClient({
  urls: [location.origin],
  deadlineMillis: Number.POSITIVE_INFINITY,
  token: session.token,
});
let following: AbortController | undefined;

function update(news: Partial<Page>): void {
  const { section, basket, purchaseId } = Object.assign(page, news);
  sessionStorage.setItem(storageKey, JSON.stringify({ section, basket, purchaseId } satisfies Kept));
  draw(page, actions);
}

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

/** It reads the basket's sections too, since a seat may go while another section is shown. */
async function refresh(section: number, superseded: AbortSignal): Promise<void> {
  const overdue = setTimeout(() => superseded.aborted || update({ connection: "Reconnecting…" }), OVERDUE_MILLIS);
  try {
    const sections = [...new Set([section, ...page.basket.map((choice) => choice.section)])];
    const maps = await Promise.all(
      sections.map((sectionNumber) => baton.call(BoxOffice.map({ event, sectionNumber }))),
    );
    if (superseded.aborted) return;
    dropTakenSeats((choice) => maps[sections.indexOf(choice.section)]?.seats?.[choice.number]);
    update({
      section,
      seats: maps[0]?.seats ?? "",
      freeBySection: maps[0]?.freeBySection ?? [],
      centsPerSeat: Number(maps[0]?.centsPerSeat ?? 0),
      connection: "Live",
      problem: "",
    });
  } catch (error) {
    if (superseded.aborted) return;
    update({ connection: "Not live", problem: `The seats cannot be shown: ${(error as Error).message}` });
  } finally {
    clearTimeout(overdue);
  }
}

/**
 * It adds to the notice, which may say that nothing was bought. Until a purchase has its reply, the seats may be
 * taken by that very purchase, and the basket must stay as it was sent.
 */
function dropTakenSeats(markOf: (choice: Choice) => string | undefined): void {
  for (const choice of page.purchaseId ? [] : page.basket) {
    const mark = markOf(choice) ?? ".";
    if (mark !== ".") {
      page.basket = page.basket.filter((other) => other !== choice);
      page.notice += ` ${mark === "o" ? "You have" : "Someone has"} just taken seat ${nameOfSeat(choice.number)}.`;
    }
  }
}

function toggleSeat(number: number): void {
  const { section, centsPerSeat: cents } = page;
  const others = page.basket.filter((choice) => choice.section !== section || choice.number !== number);
  update({ basket: others.length < page.basket.length ? others : [...others, { section, number, cents }], notice: "" });
}

/** The basket keeps one ID until the cluster has said what became of it, so the buyer pays once. */
async function buy(): Promise<void> {
  const { basket, purchaseId: earlierId } = page;
  const seats = basket.map(({ section, number }) => ({ section, number }));
  const call = BoxOffice.pick({ event, seats });
  const purchaseId = earlierId ?? call.id;
  update({ purchaseId, isBuying: true, notice: "" });
  void showSection(page.section); // Another section may be on its way.
  try {
    await baton.call(call.withId(purchaseId));
    const notice = `You have bought ${basket.map((choice) => nameOfSeat(choice.number)).join(", ")}. Enjoy the show!`;
    // The reply to an earlier try may be old, and its order cancelled since.
    update({ seats: earlierId ? page.seats : seatsWith(basket), basket: [], purchaseId: undefined, notice });
  } catch (error) {
    update(afterFailure(error, earlierId !== undefined));
  }
  update({ isBuying: false });
  void showSection(page.section); // A read that is under way may be older than the purchase.
}

function seatsWith(bought: Choice[]): string {
  const numbers = bought.filter((choice) => choice.section === page.section).map((choice) => choice.number);
  return Array.from(page.seats, (mark, number) => (numbers.includes(number) ? "o" : mark)).join("");
}

/** A rejection is of one try, and says nothing of an earlier one. */
function afterFailure(error: unknown, mayHaveRunEarlier: boolean): Partial<Page> {
  if (error instanceof Aborted) {
    const reason = error.type === "kestrel.SoldOut" ? "a seat has just gone" : error.detail;
    return { purchaseId: undefined, notice: `Nothing was bought: ${reason}.` };
  }
  if (error instanceof Rejected && !mayHaveRunEarlier) {
    return { purchaseId: undefined, notice: `Nothing was bought: ${error.message}.` };
  }
  if (error instanceof Expired) {
    return { purchaseId: undefined, notice: "This purchase is too old to check. The map shows which seats are yours." };
  }
  return {
    notice: "You may have paid for these seats already. Check the purchase to find out; it is never paid twice.",
  };
}

if (page.purchaseId) {
  void buy();
} else {
  draw(page, actions);
  void showSection(page.section);
}
