// Keeps a page current by fetching it again and swapping in the parts that changed.

const REFRESH_MS = 1000;
const TIMEOUT_MS = 5000;

/**
 * Parts that did not change are left alone, so that they keep their focus and selection.
 * @param {Element} shown
 * @param {Element} fresh
 */
function update(shown, fresh) {
  const parts = [...fresh.children];
  if (parts.length !== shown.children.length) {
    shown.replaceChildren(...parts);
    return;
  }
  for (const [index, part] of parts.entries()) {
    const old = shown.children[index];
    if (!old?.isEqualNode(part)) old?.replaceWith(part);
  }
}

/** @returns {Promise<Element | null>} The page's content now, or null if the node gave none. */
async function fetchMain() {
  try {
    const response = await fetch(location.href, { signal: AbortSignal.timeout(TIMEOUT_MS) });
    const page = new DOMParser().parseFromString(await response.text(), "text/html");
    return page.querySelector("main");
  } catch {
    return null;
  }
}

/** @param {Element} main */
async function follow(main) {
  let isLive = main.hasAttribute("data-live");
  while (isLive) {
    await new Promise((resolve) => setTimeout(resolve, REFRESH_MS));
    if (document.hidden) continue;
    const fresh = await fetchMain();
    document.querySelector("#offline")?.toggleAttribute("hidden", fresh !== null);
    if (fresh) {
      update(main, fresh);
      isLive = fresh.hasAttribute("data-live");
    }
  }
}

const main = document.querySelector("main");
if (main) await follow(main);
