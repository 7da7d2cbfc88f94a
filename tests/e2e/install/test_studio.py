"""A studio on pods, set up as the manual says: sign in, press F8, get the event, open its link."""
import contextlib
import re
import signal

from browser import Browser
from harness import SOURCE, wait_until
from outsiders import Provider, Receiver
from recordings import expect_exact
from test_pods import GUIDE, NODES, Studio

PAGE = "https://tickrec.example"


def commands_in(text, start):
    return re.search(rf"^ *{start}.*?[^\\]$", text, re.M | re.S)[0]


def make_certificate(desk, name):
    desk.shell(f"openssl req -x509 -newkey rsa:2048 -nodes -subj /CN={name} -out {name}.crt "
               f"-keyout {name}.key -addext subjectAltName=DNS:{name}")
    return "".join((desk.folder / f"{name}.{part}").read_text() for part in ("crt", "key"))


def start_ingress(studio):
    (studio.desk.folder / "ingress.pem").write_text(make_certificate(studio.desk, "ingress"))
    gateways = "".join(f"server {pod.machine.ip}:7401;" for pod in studio.named("gateway"))
    temporary = "".join(f"{kind}_temp_path {kind};"
                        for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    (studio.desk.folder / "nginx.conf").write_text(f"""
        daemon off; master_process off; user root; pid pid; events {{}}
        http {{ access_log off; {temporary} upstream web {{ {gateways} }}
          server {{ listen 443 ssl; ssl_certificate ingress.pem; ssl_certificate_key ingress.pem;
            location / {{ proxy_pass https://web; proxy_set_header Host $http_host; }} }} }}""")
    studio.desk.start(f"nginx -p {studio.desk.folder} -e stderr -c nginx.conf")
    wait_until(lambda: studio.desk.socket().connect_ex((studio.desk.ip, 443)) == 0, "it listens")


def set_up(studio, provider):
    desk = studio.desk
    desk.shell(commands_in(GUIDE, "R=.*?tickrec init "))
    (desk.folder / "secret.txt").write_text(Provider.SECRET)
    making = commands_in((SOURCE / "docs/sign-in.md").read_text(), "tickrec provider ")
    desk.shell(making.replace("https://login.example", provider.issuer))
    for name, file in re.findall(r"create secret generic (\S+) --from-file=(\S+)", GUIDE):
        studio.create_secret(name, desk.folder / file)
    [name] = re.findall(r"create configmap (\S+)", GUIDE)
    studio.create_secret("tickrec-sign-in", desk.folder / "login.example.crt")
    studio.config_maps[name] = {**dict(re.findall(r"--from-literal=(\w+)=(\S+)", GUIDE)),
                                "SSL_CERT_FILE": "/etc/tickrec-sign-in/login.example.crt"}
    studio.apply(NODES[:5])
    studio.wait_whole()
    start_ingress(studio)


def test_from_signing_in_to_the_link_of_an_event(lan, tmp_path):
    studio = Studio(lan)
    desk = studio.desk
    studio.outside = {"tickrec.example": desk.ip, "login.example": desk.ip}
    studio.publish()
    with contextlib.ExitStack() as closing:
        (tmp_path / "provider").mkdir()
        (tmp_path / "provider/tls.pem").write_text(make_certificate(desk, "login.example"))
        provider = Provider(tmp_path / "provider", [PAGE], "login.example", enter=desk.enter)
        closing.callback(provider.close)
        provider.put("ana", "programmers")
        receiver = Receiver(tmp_path / "receiver", desk.ip, enter=desk.enter)
        closing.callback(receiver.close)
        browser = Browser(tmp_path / "profile", enter=desk.enter)
        closing.callback(browser.driver.quit)
        set_up(studio, provider)

        login = desk.start(f"DISPLAY= WAYLAND_DISPLAY= tickrec login {PAGE}")
        browser.driver.get(wait_until(lambda: re.search(r"https\S+(?=\n)", login.log.read_text()),
                                      "login prints its link")[0])
        provider.sign_in(browser, "ana")
        assert login.wait() == 0, login.log.read_text()

        receiver.add_hook(studio, "tracker")
        receiver.answer("tracker", "hang")
        game = studio.game_server(NODES[0], "--players", 4, "--mark", 60, "--note", "it floats")
        mark = game.program.wait_for("answer")[0]["mark"]
        first = wait_until(lambda: receiver.requests("tracker"), "the event is on its way")[0]
        [sender] = [pod for pod in studio.named("gateway") if pod.machine.ip == first["from"]]
        sender.signal(signal.SIGKILL)
        sender.program.wait()
        receiver.answer("tracker", 204)
        [saved] = receiver.wait_for("tracker", "mark.saved")
        assert (saved["mark"]["id"], saved["link"]) == (mark, f"{PAGE}/marks/{mark}")
        assert len({each["headers"]["webhook-id"] for each in receiver.requests("tracker")
                    if each["payload"]["type"] == "mark.saved"}) == 1

        browser.driver.get(saved["link"])
        provider.sign_in(browser, "ana")
        browser.expect(".account", "ana@larkspur.example")
        browser.expect("main", "it floats")
        browser.find(".inspector tr[data-path]")
        assert "identical" in desk.shell(f"tickrec rerun {mark} --json").stdout
        expect_exact(studio, game.program, mark)
