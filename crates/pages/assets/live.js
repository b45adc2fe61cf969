// Keeps a page current by fetching it again and changing only what differs, so that focus,
// selection and scrolling stay as they are.

const REFRESH_MS = 1000;
const TIMEOUT_MS = 5000;
/** A section stands still for this long after the pointer moved in it, so that a click finds its link. */
const AIMING_MS = 3000;

/** @type {{section: Element | null, at: number}} */
let aim = { section: null, at: 0 };
document.addEventListener("pointermove", ({ target }) => {
  aim = { section: target instanceof Element ? target.closest("section") : null, at: performance.now() };
});
const aimedAt = () => (performance.now() - aim.at < AIMING_MS ? aim.section : null);

/**
 * What makes a node the same one in the next version of the page. A link that leads elsewhere is
 * another link.
 * @param {Node} node
 */
function keyOf(node) {
  if (!(node instanceof Element)) return node.nodeName;
  const name = node.id || (node.getAttribute("data-key") ?? node.getAttribute("href") ?? "");
  return `${node.nodeName} ${name}`;
}

/** @param {Node} node */
const hasFocus = (node) => node.contains(document.activeElement);

/**
 * @param {Node} shown
 * @param {Node} fresh It has the same key.
 */
function update(shown, fresh) {
  if (shown === aimedAt() || shown.isEqualNode(fresh)) return;
  if (!(shown instanceof Element && fresh instanceof Element)) {
    shown.nodeValue = fresh.nodeValue;
    return;
  }
  for (const name of shown.getAttributeNames()) {
    if (!fresh.hasAttribute(name)) shown.removeAttribute(name);
  }
  for (const { name, value } of fresh.attributes) {
    if (shown.getAttribute(name) !== value) shown.setAttribute(name, value);
  }
  updateChildren(shown, fresh);
}

/**
 * @param {Element} shown
 * @param {Element} fresh
 */
function updateChildren(shown, fresh) {
  /** @type {Map<string, ChildNode[]>} */
  const unused = new Map();
  for (const old of shown.childNodes) {
    const key = keyOf(old);
    if (!unused.get(key)?.push(old)) unused.set(key, [old]);
  }
  const children = [...fresh.childNodes].map((child) => {
    const old = unused.get(keyOf(child))?.shift();
    if (old) update(old, child);
    return old ?? child;
  });
  for (const old of [...unused.values()].flat()) {
    // What the reader is about to open stays, dimmed, until the focus moves on.
    if (old instanceof Element && hasFocus(old)) old.classList.add("gone");
    else old.remove();
  }
  // A node that is moved loses the focus, so the others move around it.
  let next = shown.firstChild;
  for (const child of children) {
    while (next instanceof Element && next.classList.contains("gone")) next = next.nextSibling;
    if (child === next || hasFocus(child)) next = child.nextSibling;
    else shown.insertBefore(child, next);
  }
}

/** @returns {Promise<Element | null>} The page's content now, or null if the node gave none. */
async function fetchMain() {
  // A list that must stand still names its own address, so that a reload still gives the newest.
  const address = document.querySelector("[data-pinned]")?.getAttribute("data-pinned") ?? location.href;
  try {
    const response = await fetch(address, { signal: AbortSignal.timeout(TIMEOUT_MS) });
    const page = new DOMParser().parseFromString(await response.text(), "text/html");
    return page.querySelector("main");
  } catch {
    return null;
  }
}

/**
 * What is above the reader's section may change its height, so the page scrolls by as much.
 * @param {Element} main
 * @param {Element} fresh
 */
function updateAroundAim(main, fresh) {
  const section = aimedAt();
  const before = section?.getBoundingClientRect().top ?? 0;
  update(main, fresh);
  if (section?.isConnected) scrollBy(0, section.getBoundingClientRect().top - before);
}

function noteTime() {
  document.querySelector("#offline time")?.replaceChildren(new Date().toLocaleString());
}

/** @param {Element} main */
async function follow(main) {
  noteTime();
  while (main.hasAttribute("data-live")) {
    await new Promise((resolve) => setTimeout(resolve, REFRESH_MS));
    if (document.hidden) continue;
    const fresh = await fetchMain();
    document.querySelector("#offline")?.toggleAttribute("hidden", fresh !== null);
    if (fresh) {
      updateAroundAim(main, fresh);
      noteTime();
    }
  }
}

const main = document.querySelector("main");
if (main) await follow(main);
