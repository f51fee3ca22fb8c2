// Every view is built from these functions. Strings become text nodes and are never parsed as HTML.

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children.flat());
  return element;
}

export function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children.flat());
  return element;
}

export function createNote(text) {
  return createElement("p", "note", text);
}

/** Creates the elements of the first `maxCount` items, and a note that counts the others. */
export function createLimitedList(items, maxCount, createItem) {
  const elements = items.slice(0, maxCount).map(createItem);
  const omittedCount = items.length - elements.length;
  return omittedCount ? [...elements, createNote(`and ${omittedCount} more in /api/status`)] : elements;
}
