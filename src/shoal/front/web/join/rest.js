// When the tab rests: past the month's data, on a low battery, and on mobile data.

import { recall, remember } from "./settings.js";

const LOW_BATTERY = 0.2;
const KEPT_MONTHS = 6;

// Only Chromium's browsers tell of the battery, and only on Android and ChromeOS of the kind of network.
let battery;
export const hasLooked = navigator.getBattery?.().then((found) => (battery = found), () => {});
export const seesMobileData = () => Boolean(navigator.connection?.type);

const thisMonth = (now = new Date()) => `${now.getFullYear()}-${now.getMonth() + 1}`;

export const monthBytes = () => recall("traffic")?.[thisMonth()] ?? 0;

/** Each month keeps its own count, so a clock that jumps away and back forgets nothing. */
export function countTraffic(bytes) {
  const months = Object.entries({ ...recall("traffic"), [thisMonth()]: monthBytes() + bytes });
  if (bytes) remember("traffic", Object.fromEntries(months.slice(-KEPT_MONTHS)));
}

/** Empty while it may serve. */
export function reasonToRest({ capBytes, onMobileData }) {
  if (monthBytes() >= capBytes) return "This month's data is used up. It goes on next month, or if you stop it and choose a higher cap.";
  if (battery?.charging === false && battery.level <= LOW_BATTERY) return "The battery is low. It goes on when plugged in.";
  if (navigator.connection?.type === "cellular" && !onMobileData) return "This is mobile data. It goes on with Wi-Fi.";
  return "";
}
