// The frame around the pages: navigation, the theme and the token.

import { render } from "preact";
import { useEffect, useState } from "preact/hooks";
import { token } from "./api";
import { link, useAddress } from "./hooks";
import { Cluster } from "./pages/cluster";
import { Explore } from "./pages/explore";
import { NewTable } from "./pages/new-table";
import { Query } from "./pages/query";
import { EditTable } from "./pages/table";
import { Timeline } from "./pages/timeline";
import { Tuning } from "./pages/tuning";
import { Usage } from "./pages/usage";
import { Field } from "./ui";
import "./style.css";

const PAGES = [
  { id: "query", title: "Query", Page: Query },
  { id: "explore", title: "Explore", Page: Explore },
  { id: "timeline", title: "Timeline", Page: Timeline },
  { id: "tuning", title: "Tuning", Page: Tuning },
  { id: "usage", title: "Usage", Page: Usage },
  { id: "table", title: "Table", Page: EditTable },
  { id: "cluster", title: "Cluster", Page: Cluster },
  { id: "new-table", title: "New table", Page: NewTable },
];

const root = document.documentElement.dataset;
root.theme = localStorage.getItem("theme") ?? (matchMedia("(prefers-color-scheme: dark)").matches ? "dark" : "light");

// A button's first click often puts another in its place, such as its confirmation or the next row's, so a second one is ignored.
function ignoreSecondClick(event: MouseEvent) {
  if (event.detail < 2 || !(event.target as Element).closest("button:not(.pager *)")) return;
  event.preventDefault();
  event.stopPropagation();
}
addEventListener("click", ignoreSecondClick, true);

// A key that is held down presses a button, or runs the editor's text, only once.
function ignoreHeldEnter(event: KeyboardEvent) {
  const acts = event.ctrlKey || event.metaKey || (event.target as Element).closest("button");
  if (!event.repeat || event.key !== "Enter" || !acts) return;
  event.preventDefault();
  event.stopPropagation();
}
addEventListener("keydown", ignoreHeldEnter, true);

function ThemeButton() {
  const [theme, setTheme] = useState(root.theme);
  const other = theme === "dark" ? "light" : "dark";
  const change = () => (localStorage.setItem("theme", (root.theme = other)), setTheme(other));
  return (
    <button class="quiet" onClick={change}>
      {other === "dark" ? "Dark" : "Light"} theme
    </button>
  );
}

function SignIn() {
  const submit = (event: Event) => {
    event.preventDefault();
    token.set(String(new FormData(event.target as HTMLFormElement).get("token")).trim());
    location.reload();
  };
  return (
    <form class="card sign-in" onSubmit={submit}>
      <h2>This cluster needs a token</h2>
      <p class="muted">
        Use the admin's, or one from <code>baton user create</code>. It is kept until this tab is closed.
      </p>
      {token.get() && (
        <div class="notice bad" role="alert">
          That token was refused.
        </div>
      )}
      <Field label="Token">
        <input name="token" type="password" required pattern="\s*[!-~]+\s*" ref={(input) => input?.focus()} />
      </Field>
      <button class="primary">Sign in</button>
    </form>
  );
}

function Console() {
  const { page, fields } = useAddress();
  // The table that is being looked at stays the same from page to page.
  const table = fields.get("table");
  const [refused, setRefused] = useState(false);
  token.onRefused = () => setRefused(true);
  const { id, title, Page } = PAGES.find((it) => it.id === page) ?? PAGES[0];
  useEffect(() => void (document.title = `${title} · Baton`), [title]);
  return (
    <>
      <header class="top">
        <span class="brand">
          <img src="/icon.svg" alt="" /> Baton
        </span>
        <nav aria-label="Pages">
          {PAGES.map((it, i) => (
            <a
              href={link(it.id, table ? { table } : {})}
              aria-current={it.id === id ? "page" : undefined}
              accessKey={`${i + 1}`}
            >
              {it.title}
            </a>
          ))}
        </nav>
        <span class="muted zone">Times are UTC</span>
        <ThemeButton />
        {token.get() && !refused && (
          <button class="quiet" onClick={() => (sessionStorage.clear(), location.reload())}>
            Sign out
          </button>
        )}
      </header>
      <main aria-label={title}>{refused ? <SignIn /> : <Page />}</main>
    </>
  );
}

render(<Console />, document.body);
