// All that the page shows is made here, of elements and text nodes. No string is ever parsed as
// markup, so a name cannot be anything but a name.

const propertiesOf = new WeakMap();

// Describes an element. A child is a description, a string, a number, a list, or false for none.
// The property '.value' is what an input or a list holds now.
export function h(tag, properties, ...children) {
  return {tag, properties, children};
}

// Makes the parent's children as described. Elements that are already there are kept, and with them
// the focus, a click that has begun, and what a canvas holds. One with the property `key` is kept for
// that key alone, wherever it moves; the others are kept by their order.
export function show(parent, ...children) {
  const focused = document.activeElement;
  const keyed = new Map();
  const unkeyed = [];
  for (const node of parent.childNodes) {
    const key = propertiesOf.get(node)?.key;
    if (key === undefined) unkeyed.push(node);
    else keyed.set(key, node);
  }
  let used = 0;
  const wanted = children.flat(Infinity).filter((child) => child !== false).map((child) => {
    const key = child.properties?.key;
    const old = key === undefined ? unkeyed[used++] : keyed.get(key);
    keyed.delete(key);
    if (old && old.localName === child.tag) return [old, child];
    return [child.tag ? document.createElement(child.tag) : new Text(), child];
  });
  const kept = new Set(wanted.map(([node]) => node));
  for (const node of [...parent.childNodes]) if (!kept.has(node)) node.remove();
  let next = parent.firstChild;
  for (const [node, child] of wanted) {
    if (node === next) next = next.nextSibling;
    else parent.insertBefore(node, next);
    if (child.tag) {
      update(node, child);
    } else if (node.data !== String(child)) {
      node.data = child;
    }
  }
  // An element loses the focus when it is moved.
  if (focused !== document.activeElement && parent.contains(focused)) focused.focus({preventScroll: true});
}

function update(element, {properties, children}) {
  const before = propertiesOf.get(element) ?? {};
  propertiesOf.set(element, properties);
  for (const name in {...before, ...properties}) {
    const value = properties[name] ?? null;
    if (name === '.value' || name === 'key' || value === before[name]) continue;
    if (name.startsWith('on')) {
      element[name] = value;
    } else if (name === 'style') {
      element.style.cssText = value ?? '';
    } else if (value === null || value === false) {
      element.removeAttribute(name);
    } else {
      element.setAttribute(name, value);
    }
  }
  show(element, children);
  if ('.value' in properties && element.value !== properties['.value']) {
    element.value = properties['.value'];
  }
}

export function meter(share, kind = '') {
  const width = `width: ${(100 * Math.min(share, 1)).toFixed(1)}%`;
  return h('span', {class: `meter ${kind}`}, h('span', {style: width}));
}

// One button for each of {value: label}, of which one is pressed.
export function choice(labels, chosen, choose) {
  return h('span', {class: 'choice'}, Object.entries(labels).map(([value, label]) =>
    h('button', {'aria-pressed': String(value === chosen), onclick: () => choose(value)}, label)));
}

// A list of [name, value]. Those that are false are left out.
export function facts(rows) {
  return h('dl', {}, rows.filter(Boolean).map(([name, value]) =>
    [h('dt', {}, name), h('dd', {}, value)]));
}

// Gives the canvas a pixel for each of the screen's, now and whenever its box changes.
export function fitCanvas(canvas, signal, onResize) {
  const observer = new ResizeObserver(() => {
    canvas.width = Math.max(1, Math.round(canvas.clientWidth * devicePixelRatio));
    canvas.height = Math.max(1, Math.round(canvas.clientHeight * devicePixelRatio));
    onResize();
  });
  observer.observe(canvas);
  signal.addEventListener('abort', () => observer.disconnect());
}

// Where an event happened, in the pixels of its canvas.
export function pointOf(event) {
  return {x: event.offsetX * devicePixelRatio, y: event.offsetY * devicePixelRatio};
}
