// Hotkeys, and a dialog that lists them, which the key ? opens.

import {h, show} from './dom.js';

function nameOf({key, ctrlKey, metaKey, shiftKey}) {
  const plain = key.length === 1 ? key.toLowerCase() : key;
  return ctrlKey || metaKey ? `Ctrl+${shiftKey ? 'Shift+' : ''}${plain}` : plain;
}

function legendOf(keys) {
  const caps = keys.map((key) => h('kbd', {}, key.replace(/\b[a-z]$/, (letter) => letter.toUpperCase())));
  return keys.length > 2 ? [caps[0], '…', caps.at(-1)] : caps;
}

// Each binding is [keys, what they do, a function of the key]. They last until the signal. A key that
// is held down acts once.
export function listenForKeys(dialog, signal, bindings) {
  show(dialog, h('h2', {}, 'Keys'), h('dl', {}, bindings.map(([keys, meaning]) =>
    [h('dt', {}, legendOf(keys)), h('dd', {}, meaning)])));
  dialog.onclick = () => dialog.close();
  addEventListener('keydown', (event) => {
    if (dialog.open || event.altKey || event.target.matches('input[type=search], input[type=text]')) return;
    const key = nameOf(event);
    const action = key === '?' ? () => dialog.showModal() :
        bindings.find(([keys]) => keys.includes(key))?.[2];
    if (!action) return;
    event.preventDefault();
    if (!event.repeat) action(key);
  }, {signal});
}
