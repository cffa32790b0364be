// A view is a function from state to a description of the page. Drawing changes only what differs, so
// focus, selection and half-typed text survive the updates that come every second.
// Whatever is not a description becomes a text node: there is no way to turn a string into HTML.

const svgTags = new Set(['svg', 'path', 'line']);
// These are set on the element, since their attributes only give a first value.
const isProperty = name => name.startsWith('on') || name === 'checked';

class Description {
  constructor(tag, props, children) {
    Object.assign(this, { tag, props, children });
  }
}

/** h('a.button', {href}, 'text') describes an element. Props may be left out; a new `key` makes a new element. */
export function h(selector, ...children) {
  const [tag, ...classes] = selector.split('.');
  const props = children[0]?.constructor === Object ? { ...children.shift() } : {};
  props.class = [...classes, props.class].filter(Boolean).join(' ') || null;
  return new Description(tag || 'div', props, children.flat(Infinity));
}

const drawn = new WeakMap();

function create({ tag }) {
  return svgTags.has(tag) ? document.createElementNS('http://www.w3.org/2000/svg', tag) : document.createElement(tag);
}

function setProp(element, name, value) {
  if (name === 'style') element.style.cssText = value ?? ''; // the policy forbids the attribute
  else if (isProperty(name)) element[name] = value;
  else if (value == null || value === false) element.removeAttribute(name);
  else element.setAttribute(name, value === true ? '' : value);
}

function updated(node, wanted) {
  if (!(wanted instanceof Description)) {
    // A child that is left out keeps its place, so that its siblings keep their elements.
    const text = wanted == null || wanted === false ? '' : String(wanted);
    if (!(node instanceof Text)) return new Text(text);
    if (node.data !== text) node.data = text;
    return node;
  }
  const last = drawn.get(node);
  const fits = last?.tag === wanted.tag && last.props.key === wanted.props.key;
  const [element, old] = fits ? [node, last.props] : [create(wanted), {}];
  for (const name in { ...old, ...wanted.props }) {
    if (name !== 'key' && old[name] !== wanted.props[name]) setProp(element, name, wanted.props[name]);
  }
  drawn.set(element, wanted);
  drawChildren(element, wanted.children);
  return element;
}

function drawChildren(parent, children) {
  const nodes = [...parent.childNodes];
  children.forEach((child, i) => {
    const node = updated(nodes[i], child);
    if (!nodes[i]) parent.append(node);
    else if (node !== nodes[i]) nodes[i].replaceWith(node);
  });
  for (const node of nodes.slice(children.length)) node.remove();
}

const views = new Map();

/** Shows a view in an element until the returned function is called. */
export function mount(element, view) {
  views.set(element, view);
  redraw();
  return () => views.delete(element);
}

/** Call it after any change of state. */
export function redraw() {
  for (const [element, view] of views) drawChildren(element, [view()].flat(Infinity));
}
