package io.cleave.lab.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cleave.lab.Needs;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.Rectangle;
import org.openqa.selenium.WebDriverException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** A headless Chromium. Its screenshots are left in target/screenshots. */
final class Browser implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final ChromeDriver driver;

    Browser() {
        String chromium = Needs.program("chromium", "chromium");
        File program = new File(Needs.program("chromedriver", "chromium-driver"));
        ChromeOptions options = new ChromeOptions()
                .setBinary(chromium)
                .addArguments(
                        "--headless",
                        "--disable-gpu",
                        "--disable-quic",
                        "--no-first-run",
                        "--disable-sync",
                        "--hide-scrollbars")
                .addArguments(
                        "--disable-background-networking", "--disable-component-update", "--window-size=1440,1330");
        if (System.getProperty("user.name").equals("root")) {
            options.addArguments("--no-sandbox");
        }
        options.setAcceptInsecureCerts(true);
        driver = new ChromeDriver(
                new ChromeDriverService.Builder().usingDriverExecutable(program).build(), options);
    }

    void open(String url) {
        driver.get(url);
    }

    void resizeTo(int width, int height) {
        driver.executeCdpCommand(
                "Emulation.setDeviceMetricsOverride",
                Map.of("width", width, "height", height, "deviceScaleFactor", 1, "mobile", false));
    }

    /** Whether nothing on the page, or in an open dialog, has to be scrolled to sideways. */
    boolean fitsItsWidth() {
        return run("return [document.documentElement, ...document.querySelectorAll('section, dialog[open]')].every(each => each.scrollWidth <= each.clientWidth)")
                .equals("true");
    }

    /** By typing the start of an option's text. */
    void choose(String selector, String value) {
        retry(() -> find(selector).sendKeys(value));
    }

    void click(String selector) {
        retry(() -> {
            WebElement target = find(selector);
            assertThat(target.isEnabled()).as(selector + " is enabled").isTrue();
            // A refresh may move the target between the aim and the click.
            driver.executeScript(
                    "window.hit = false; arguments[0].addEventListener('click', () => window.hit = true)", target);
            target.click();
            assertThat(run("return window.hit")).as(selector + " was hit").isEqualTo("true");
        });
    }

    /** The second click comes at the same place, once the page has reacted to the first. */
    void doubleClick(String selector, Runnable awaitReaction) {
        retry(() -> driver.executeScript("arguments[0].scrollIntoView({block: 'center'})", find(selector)));
        Rectangle box = find(selector).getRect();
        int y = box.y + box.height / 2 - (int) Double.parseDouble(run("return scrollY"));
        press(box.x + box.width / 2, y, 1);
        awaitReaction.run();
        press(box.x + box.width / 2, y, 2);
    }

    private void press(int x, int y, int clickCount) {
        for (String type : List.of("mousePressed", "mouseReleased")) {
            driver.executeCdpCommand(
                    "Input.dispatchMouseEvent",
                    Map.of("type", type, "x", x, "y", y, "button", "left", "clickCount", clickCount));
        }
    }

    void type(String selector, String text) {
        retry(() -> {
            find(selector).clear();
            find(selector).sendKeys(text);
        });
    }

    void awaitText(String selector, String... parts) {
        retry(() -> assertThat(find(selector).getText()).contains(parts));
    }

    int count(String selector) {
        return driver.findElements(By.cssSelector(selector)).size();
    }

    /** Awaits a promise, if that is what the script returns. */
    String run(String script) {
        return String.valueOf(driver.executeScript(script));
    }

    /** Script errors, and anything that the content policy blocked. The API's refusals aren't among them. */
    List<String> errors() {
        return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
                .map(LogEntry::getMessage)
                .filter(message -> !message.contains("/v1/"))
                .toList();
    }

    void awaitCount(String selector, int count) {
        retry(() -> assertThat(count(selector)).isEqualTo(count));
    }

    void screenshot(String name) throws IOException {
        Path folder = Files.createDirectories(Path.of("target/screenshots"));
        Files.write(folder.resolve(name + ".png"), driver.getScreenshotAs(OutputType.BYTES));
    }

    private WebElement find(String selector) {
        return driver.findElement(By.cssSelector(selector));
    }

    private static void retry(Runnable step) {
        await().atMost(TIMEOUT)
                .pollInSameThread()
                .ignoreExceptionsInstanceOf(WebDriverException.class)
                .untilAsserted(step::run);
    }

    @Override
    public void close() {
        driver.quit();
    }
}
