const SEATS_IN_A_ROW = 25;
const STEP_OF_KEY: Readonly<Record<string, number>> = {
  ArrowLeft: -1,
  ArrowRight: 1,
  ArrowUp: -SEATS_IN_A_ROW,
  ArrowDown: SEATS_IN_A_ROW,
};

/** A seat in the basket, at the price that the buyer saw. */
export interface Choice {
  readonly section: number;
  readonly number: number;
  readonly cents: number;
}

/** Everything that the page shows. */
export interface Page {
  readonly event: string;
  readonly buyer: string;
  freeBySection: number[];
  section: number;
  centsPerSeat: number;
  /** The section's seats, as in `SeatMaps.BuyersMap`. It is empty until they have arrived. */
  seats: string;
  basket: Choice[];
  /** The ID under which the basket was sent, until it is known whether that bought it. */
  purchaseId?: string | undefined;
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

/** For a failure before there is a page to draw. */
export function showProblem(text: string): void {
  byId("connection").textContent = "Not live";
  byId("notice").textContent = text;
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

/** The map is one stop of the Tab key, and the arrows move within it. */
function drawSeats(page: Page, actions: Actions): void {
  const buttons = byId("seats").getElementsByTagName("button");
  for (let seat = buttons.length; seat < page.seats.length; seat++) {
    if (seat % SEATS_IN_A_ROW === 0) append(byId("seats"), "span").textContent = rowOf(seat);
    Object.assign(append(byId("seats"), "button"), {
      textContent: String((seat % SEATS_IN_A_ROW) + 1),
      title: `Seat ${nameOfSeat(seat)}`,
      ariaLabel: `Seat ${nameOfSeat(seat)}`,
      tabIndex: -1,
      onclick: (): void => actions.toggleSeat(seat),
      onfocus: (): void => setTabStop([...buttons], buttons[seat]),
      onkeydown: (event: KeyboardEvent): void => moveFocus([...buttons], seat, event),
    });
  }
  for (const [seat, button] of [...buttons].entries()) {
    const state = stateOfSeat(page, seat);
    button.className = state;
    button.ariaPressed = String(state === "chosen");
    button.disabled = page.purchaseId !== undefined || state === "taken" || state === "mine";
  }
  const enabled = [...buttons].filter((button) => !button.disabled);
  setTabStop([...buttons], enabled.find((button) => button.tabIndex === 0) ?? enabled[0]);
}

function setTabStop(buttons: HTMLButtonElement[], stop: HTMLButtonElement | undefined): void {
  for (const button of buttons) button.tabIndex = button === stop ? 0 : -1;
}

function moveFocus(buttons: HTMLButtonElement[], from: number, event: KeyboardEvent): void {
  const step = STEP_OF_KEY[event.key];
  if (step === undefined) return;
  event.preventDefault();
  let seat = from + step;
  while (buttons[seat]?.disabled) seat += step;
  buttons[seat]?.focus();
}

function stateOfSeat(page: Page, seat: number): "chosen" | "free" | "mine" | "taken" {
  if (page.basket.some(({ section, number }) => section === page.section && number === seat)) return "chosen";
  if (page.seats[seat] === ".") return "free";
  return page.seats[seat] === "o" ? "mine" : "taken";
}

function drawBasket(page: Page, actions: Actions): void {
  byId("basket").replaceChildren();
  for (const { section, number, cents } of page.basket) {
    const item = append(byId("basket"), "li");
    append(item, "span").textContent = `Section ${section + 1}, seat ${nameOfSeat(number)}`;
    append(item, "span").textContent = dollars(cents);
  }
  byId("total").textContent = dollars(page.basket.reduce((sum, { cents }) => sum + cents, 0));
  byId("buy").textContent = labelOfBuy(page);
  byId("buy").toggleAttribute("disabled", page.isBuying || page.basket.length === 0);
  byId("buy").onclick = (): void => actions.buy();
}

function labelOfBuy({ isBuying, purchaseId, basket }: Page): string {
  if (isBuying) return "Buying…";
  if (purchaseId) return "Check the purchase";
  return basket.length === 0 ? "Select seats" : `Buy ${countOfSeats(basket.length)}`;
}

function countOfSeats(count: number): string {
  return count === 1 ? "1 seat" : `${count.toLocaleString("en-US")} seats`;
}

function dollars(cents: number): string {
  return (cents / 100).toLocaleString("en-US", { style: "currency", currency: "USD" });
}

function append<Tag extends keyof HTMLElementTagNameMap>(parent: Element, tag: Tag): HTMLElementTagNameMap[Tag] {
  return parent.appendChild(document.createElement(tag));
}

function byId(id: string): HTMLElement {
  return document.getElementById(id) as HTMLElement;
}
