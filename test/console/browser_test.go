package console

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/cdproto/target"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"tidewell.dev/homeport/test/harness"
)

// tab acts as a person does: it finds things by their words, and uses the mouse and the keyboard.
type tab struct {
	t   *testing.T
	ctx context.Context

	expectBreaches atomic.Bool
}

func findBrowser(t *testing.T) string {
	for _, name := range []string{"chromium", "chromium-browser", "google-chrome", "/Applications/Google Chrome.app/Contents/MacOS/Google Chrome"} {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	const missing = "the console's tests need Chromium or Chrome; on Debian: apt-get install chromium"
	// This keeps the tests from being skipped unseen. Off, so that `make test` needs no browser. CI sets it. Gain not measured; no journal entry.
	if os.Getenv("HOMEPORT_NEEDS_BROWSER") != "" {
		t.Fatal(missing)
	}
	t.Skip(missing)
	return ""
}

func launch(t *testing.T, browser string) *tab {
	// The sandbox cannot start as root or in most containers, and this browser sees only our own pages.
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(browser), chromedp.NoSandbox, chromedp.WindowSize(1280, 900))
	options = append(options, chromedp.IgnoreCertErrors) // A local cluster has its own authority.
	ctx, cancel := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(cancel)
	return attach(ctx, t)
}

// attach fails the test on any exception in the tab, or breach of its policy.
func attach(parent context.Context, t *testing.T, options ...chromedp.ContextOption) *tab {
	ctx, cancel := chromedp.NewContext(parent, options...)
	b := &tab{t: t, ctx: ctx}
	var listening sync.WaitGroup
	t.Cleanup(func() {
		if t.Failed() {
			b.keepScreenshot()
		}
		cancel()
		listening.Wait()
	})
	b.do()
	messages := chromedp.Console(ctx)
	listening.Go(func() {
		for m, err := range messages {
			// The browser also reports each request that is refused, and some are meant to be.
			if err == nil && !b.expectBreaches.Load() && (m.IsException() || m.Type == chromedp.ConsoleError && m.Source != "network") {
				t.Errorf("%s:%d: %s", m.URL, m.Line+1, m.Text)
			}
		}
	})
	return b
}

func (b *tab) keepScreenshot() {
	ctx, cancel := context.WithTimeout(b.ctx, harness.Timeout)
	defer cancel()
	path := filepath.Join(b.t.ArtifactDir(), string(chromedp.FromContext(ctx).Target.TargetID)+".png")
	if image, err := chromedp.Run(ctx, chromedp.CaptureScreenshot()); err == nil && os.WriteFile(path, image, 0o600) == nil {
		b.t.Logf("with -artifacts, a screenshot is kept at %s", path)
	}
}

func (b *tab) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	if err := chromedp.Do(b.ctx, steps...); err != nil {
		b.t.Fatal(err)
	}
}

func (b *tab) open(url string)   { b.t.Helper(); b.do(chromedp.Navigate(url)) }
func (b *tab) press(keys string) { b.t.Helper(); b.do(chromedp.KeyEvent(keys)) }

// search uses the shortcut. KeyEvent would send the slash apart from its key, where no page can hold it back.
func (b *tab) search(name string) {
	b.t.Helper()
	if _, err := chromedp.Call(b.ctx, input.DispatchKeyEvent, input.DispatchKeyEventParams{Type: "keyDown", Key: "/", Text: "/"}); err != nil {
		b.t.Fatal(err)
	}
	b.press(name + kb.Enter)
}

// call runs a JavaScript function in the page, and awaits its result.
func call[T any](b *tab, function string, arguments ...any) (T, error) {
	list, _ := json.Marshal(append([]any{}, arguments...))
	return chromedp.Run(b.ctx, chromedp.Evaluate[T](fmt.Sprintf("(%s)(...%s)", function, list), chromedp.EvalAwaitPromise))
}

// until waits for a function to return no complaint.
func (b *tab) until(what, function string, arguments ...any) {
	b.t.Helper()
	harness.Eventually(b.t, what, func() error {
		complaint, err := call[string](b, function, arguments...)
		if complaint != "" {
			return fmt.Errorf("%s", complaint)
		}
		return err
	})
}

// see waits until one of the selector's elements shows all the texts. Any run of spaces counts as one.
func (b *tab) see(selector string, texts ...string) {
	b.t.Helper()
	b.until(fmt.Sprintf("%s shows %q", selector, texts), `(selector, texts) => {
		const shown = [...document.querySelectorAll(selector)].map(each => each.innerText.replace(/\s+/g, ' '));
		return shown.some(each => (texts ?? []).every(text => each.includes(text))) ? '' : JSON.stringify(shown);
	}`, selector, texts)
}

// seeNo waits until the selector's first element shows none of the texts.
func (b *tab) seeNo(selector string, texts ...string) {
	b.t.Helper()
	b.until(fmt.Sprintf("%s shows none of %q", selector, texts), `(selector, texts) => {
		const shown = document.querySelector(selector).innerText.replace(/\s+/g, ' ');
		return texts.some(text => shown.includes(text)) ? shown : '';
	}`, selector, texts)
}

func (b *tab) signInAt(url, token string) {
	b.t.Helper()
	b.open(url)
	b.click("form", "An admin’s token")
	b.press(token + kb.Enter)
	b.see(".masthead", "You are in")
}

// click waits for an enabled control inside the selector whose label starts so, and clicks on it.
func (b *tab) click(selector, label string) {
	b.t.Helper()
	var at [2]float64
	harness.Eventually(b.t, fmt.Sprintf("%s offers %q", selector, label), func() (err error) {
		at, err = call[[2]float64](b, `(selector, label) => {
			const controls = document.querySelectorAll(selector + ' :is(a, button:enabled, label, input)');
			const control = [...controls].find(each => (each.ariaLabel ?? each.innerText).trim().startsWith(label));
			control.scrollIntoView({block: 'center'});
			const {x, y, width, height} = control.getClientRects()[0], middle = [x + width / 2, y + height / 2];
			if (!control.contains(document.elementFromPoint(...middle))) throw Error('it is covered');
			return middle;
		}`, selector, label)
		return err
	})
	b.do(chromedp.MouseClickXY(at[0], at[1]))
}

func (b *tab) cannotSubmit() {
	b.t.Helper()
	if disabled, err := call[bool](b, `() => document.querySelector('dialog button:not([type])').disabled`); !disabled {
		b.t.Fatalf("the dialog's order can be given: %v", err)
	}
}

// follow clicks on a link to another node's console, and returns the tab that it opens.
func (b *tab) follow(selector, label string) *tab {
	b.t.Helper()
	opened := chromedp.WaitNewTarget(b.ctx, func(info *target.Info) bool { return strings.HasPrefix(info.URL, "http") })
	b.click(selector, label)
	return attach(b.ctx, b.t, chromedp.WithTargetID(<-opened))
}
