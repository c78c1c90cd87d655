import { useState } from "preact/hooks";

/** The default double-click interval of Windows and macOS. */
const DOUBLE_CLICK_MS = 500;

/**
 * Makes a double click on a group of buttons act once, even if another button has moved under the pointer. It
 * returns a function that builds the properties of each button. The click count covers a longer double-click
 * interval, and the timer covers the input devices that report no count.
 */
export function useClickGuard(isDisabled = false) {
  const [isLocked, setLocked] = useState(false);
  return (runAction: () => void) => ({
    disabled: isDisabled || isLocked,
    onClick({ detail: clickCount }: MouseEvent) {
      if (clickCount <= 1) {
        setLocked(true);
        setTimeout(() => setLocked(false), DOUBLE_CLICK_MS);
        runAction();
      }
    },
  });
}
