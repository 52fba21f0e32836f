const SEATS_IN_A_ROW = 25;

/** Everything that the page shows. */
export interface Page {
  readonly event: string;
  readonly buyer: string;
  freeBySection: number[];
  section: number;
  centsPerSeat: bigint;
  /** The section's seats, as in `SeatMaps.BuyersMap`. It is empty until they have arrived. */
  seats: string;
  chosen: Set<number>;
  isBuying: boolean;
  connection: "Connecting…" | "Live" | "Reconnecting…" | "Not live";
  /** Why the last read failed, or empty. */
  problem: string;
  notice: string;
}

export interface Actions {
  showSection(section: number): void;
  toggleSeat(seat: number): void;
  buy(): void;
}

export function nameOfSeat(seat: number): string {
  return rowOf(seat) + ((seat % SEATS_IN_A_ROW) + 1);
}

function rowOf(seat: number): string {
  return String.fromCharCode("A".charCodeAt(0) + Math.floor(seat / SEATS_IN_A_ROW));
}

/** Buttons are changed in place, so that an update takes neither the focus nor a click that has begun. */
export function draw(page: Page, actions: Actions): void {
  const seatsLeft = page.freeBySection.reduce((sum, free) => sum + free, 0);
  const { connection } = page;
  const notice = `${page.notice} ${page.problem}`.trim();
  Object.assign(byId("connection"), { textContent: connection, className: connection === "Live" ? "live" : "" });
  byId("event").textContent = page.event;
  byId("buyer").textContent = `Buying as ${page.buyer}`;
  if (page.freeBySection.length > 0) byId("seats-left").textContent = `${countOfSeats(seatsLeft)} left`;
  if (byId("notice").textContent !== notice) byId("notice").textContent = notice;
  drawSections(page, actions);
  drawSeats(page, actions);
  drawBasket(page, actions);
}

function drawSections(page: Page, actions: Actions): void {
  const buttons = byId("sections").getElementsByTagName("button");
  for (const [section, free] of page.freeBySection.entries()) {
    const button = buttons[section] ?? append(byId("sections"), "button");
    button.textContent = `Section ${section + 1}\n${free === 0 ? "Sold out" : `${free} left`}`;
    button.ariaPressed = String(section === page.section);
    button.disabled = page.isBuying;
    button.onclick = (): void => actions.showSection(section);
  }
}

function drawSeats(page: Page, actions: Actions): void {
  const buttons = byId("seats").getElementsByTagName("button");
  for (let seat = buttons.length; seat < page.seats.length; seat++) {
    if (seat % SEATS_IN_A_ROW === 0) append(byId("seats"), "span").textContent = rowOf(seat);
    append(byId("seats"), "button").onclick = (): void => actions.toggleSeat(seat);
  }
  for (const [seat, button] of Array.from(buttons).entries()) {
    const state = stateOfSeat(page, seat);
    button.className = state;
    button.title = `Seat ${nameOfSeat(seat)}`;
    button.ariaPressed = String(state === "chosen");
    button.disabled = page.isBuying || state === "taken" || state === "mine";
  }
}

function stateOfSeat(page: Page, seat: number): "chosen" | "free" | "mine" | "taken" {
  if (page.chosen.has(seat)) return "chosen";
  if (page.seats[seat] === ".") return "free";
  return page.seats[seat] === "o" ? "mine" : "taken";
}

function drawBasket(page: Page, actions: Actions): void {
  byId("basket").replaceChildren();
  for (const seat of page.chosen) {
    const item = append(byId("basket"), "li");
    append(item, "span").textContent = `Section ${page.section + 1}, seat ${nameOfSeat(seat)}`;
    append(item, "span").textContent = dollars(page.centsPerSeat);
  }
  const count = page.chosen.size;
  byId("total").textContent = dollars(page.centsPerSeat * BigInt(count));
  byId("buy").textContent = page.isBuying ? "Buying…" : count === 0 ? "Select seats" : `Buy ${countOfSeats(count)}`;
  byId("buy").toggleAttribute("disabled", page.isBuying || count === 0);
  byId("buy").onclick = (): void => actions.buy();
}

function countOfSeats(count: number): string {
  return count === 1 ? "1 seat" : `${count.toLocaleString("en-US")} seats`;
}

function dollars(cents: bigint): string {
  return `$${(cents / 100n).toLocaleString("en-US")}.${String(cents % 100n).padStart(2, "0")}`;
}

function append<Tag extends keyof HTMLElementTagNameMap>(parent: Element, tag: Tag): HTMLElementTagNameMap[Tag] {
  return parent.appendChild(document.createElement(tag));
}

function byId(id: string): HTMLElement {
  return document.getElementById(id) as HTMLElement;
}
