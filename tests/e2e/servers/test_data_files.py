"""A patch is a build and the files that it reads. A report says where those came from."""
import pytest

from harness import BIN, DIFFERS, run
from workshop import edited

SERVER = """
#include <stdio.h>
#include <tickrec/server.h>
int frame, damage, gravity, total;
__attribute__((noipa)) void load(const char* name, int* value) {
  FILE* file = fopen(name, "r");
  if (file) fscanf(file, "%d", value), fclose(file);
}
int main(void) {
  load("data/damage.cfg", &damage);
  for (; frame < 30; ++frame) {
    if (frame == 10) load("./data/gravity.cfg", &gravity);
    total += damage + gravity;
    tickrec_end_step();
  }
  tickrec_mark(1, "tester", "");
}"""
NOTICE = "Files came from the recording, so no edit to one was tried"


@pytest.fixture
def data(servers):
    (servers.folder / "data").mkdir()
    (servers.folder / "data/damage.cfg").write_text("10")
    return servers.folder / "data"


def record(servers, program):
    folder = servers.new_folder()
    servers.tickrec("record", "--folder", folder, "--", program)
    file, = folder.glob("*.tickrec")
    return file


def patched_values(servers, file, patch):
    difference = servers.json("rerun", file, "--build", patch, code=DIFFERS)["first_difference"]
    return {field["path"]: field["patched"] for field in difference["fields"]}


def test_a_report_names_the_files_that_came_from_the_recording(servers, data):
    program = servers.build_text("server.c", SERVER)
    case = record(servers, program), "--build", program
    (data / "damage.cfg").write_text("9999")
    report = servers.tickrec("rerun", *case).stdout
    assert f"{NOTICE}: data/damage.cfg, ./data/gravity.cfg." in report
    assert servers.json("rerun", *case, "--from", 20)["recorded_files"] == ["data/damage.cfg"]
    assert NOTICE in servers.json("batch", *case)["cases"][0]["summary"]

    servers.build_text("server.c", SERVER, "--tickrec-assets=data")
    assert patched_values(servers, case[0], program)["damage"] == "9999"


def test_so_it_does_if_only_steps_that_were_not_played_have_read_one(servers, data):
    source = edited(SERVER, 'load("data/damage.cfg", &damage);', "")
    program = servers.build_text("server.c", source)
    report = servers.tickrec("rerun", record(servers, program), "--build", program, "--from", 20)
    assert f"{NOTICE}: any that earlier steps read." in report.stdout


def test_an_edit_to_an_asset_is_tried_with_no_new_build(servers, data):
    (data / "gravity.cfg").write_text("1")
    program = servers.build_text("server.c", SERVER, "--tickrec-assets=data")
    file = record(servers, program)
    same = servers.tickrec("rerun", file, "--build", program)
    assert NOTICE not in same.stdout and "Linking" not in same.stderr
    (data / "gravity.cfg").write_text("2")
    assert patched_values(servers, file, program)["gravity"] == "2"


def test_so_is_a_new_file_among_the_assets(servers, data):
    program = servers.build_text("server.c", SERVER, "--tickrec-assets=data")
    file = record(servers, program)
    (data / "gravity.cfg").write_text("2")
    assert patched_values(servers, file, program)["gravity"] == "2"


def test_and_the_first_file_of_a_folder(servers, data):
    (data / "damage.cfg").unlink()
    program = servers.build_text("server.c", SERVER, "--tickrec-assets=data")
    file = record(servers, program)
    (data / "gravity.cfg").write_text("2")
    assert patched_values(servers, file, program)["gravity"] == "2"


def test_a_servers_library_may_have_assets_from_its_own_folder(servers, data):
    (servers.folder / "mod/data").mkdir(parents=True)
    (servers.folder / "mod/data/gravity.cfg").write_text("1")
    library = servers.build_text("rules.c", "int rule(void) { return 0; }", "-shared",
                                 "--tickrec-source=mod", "--tickrec-assets=data",
                                 name="librules.so")
    source = "int rule(void);" + edited(SERVER, "+=", "+= rule() +")
    program = servers.build_text("server.c", source, library, "--tickrec-assets=data/damage.cfg")
    file = record(servers, program)
    (servers.folder / "mod/data/gravity.cfg").write_text("2")
    assert patched_values(servers, file, program)["gravity"] == "2"


def test_an_asset_that_is_gone_is_named(servers, data):
    program = servers.build_text("server.c", SERVER, "--tickrec-assets=data/damage.cfg")
    run(BIN / "tickrec-link", program, env=servers.env)
    (data / "damage.cfg").unlink()
    assert "damage.cfg" in run(BIN / "tickrec-link", program, env=servers.env, code=2).stderr


@pytest.mark.parametrize("first", [
    'chdir("map");',
    'FILE* out = fopen("data/damage.cfg", "w"); fputs("20", out), fclose(out);'],
    ids=["another_folder", "written"])
def test_an_asset_does_not_hide_another_file_of_its_name(servers, data, first):
    (servers.folder / "map/data").mkdir(parents=True)
    (servers.folder / "map/data/damage.cfg").write_text("20")
    source = "#include <unistd.h>" + edited(SERVER, "int main(void) {", "int main(void) {" + first,
                                            'tickrec_mark(1, "tester", "");', "return damage;")
    program = servers.build_text("server.c", source, "--tickrec-assets=data")
    assert servers.tickrec("record", "--off", "--", program, code=None).returncode == 20


@pytest.mark.parametrize("change", [
    'chdir("map");', 'FILE* out = fopen("data/damage.cfg", "w"); fputs("20", out), fclose(out);'],
    ids=["another_folder", "written"])
def test_a_re_run_and_a_patch_get_the_asset_just_where_the_room_did(servers, data, change):
    (servers.folder / "map/data").mkdir(parents=True)
    (servers.folder / "map/data/damage.cfg").write_text("20")
    again = 'load("data/damage.cfg", &damage), total += 1000 * damage;'
    source = "#include <unistd.h>" + edited(
        SERVER, "total += damage + gravity;", f"if (frame == 5) {{ {again} {change} {again} }}"
        f"if (frame == 25) {again}")
    program = servers.build_text("server.c", source, "--tickrec-assets=data")
    file = record(servers, program)
    assert servers.json("rerun", file, "--from", 0)["verdict"] == "identical"
    assert "50000" in servers.tickrec("inspect", file, "total").stdout
    (data / "damage.cfg").write_text("11")
    assert patched_values(servers, file, program)["damage"] == "11"
    assert "51000" in servers.tickrec("inspect", file, "total", "--build", program,
                                      "--from", 0).stdout


def test_a_server_that_first_enters_its_data_folder_still_gets_its_assets(servers, data):
    (servers.folder / "game").mkdir()
    data = data.rename(servers.folder / "game/data")
    source = "#include <unistd.h>" + edited(SERVER, "int main(void) {",
                                            'int main(void) { chdir("game");')
    program = servers.build_text("server.c", source, "--tickrec-source=game",
                                 "--tickrec-assets=data")
    file = record(servers, program)
    (data / "damage.cfg").write_text("11")
    assert patched_values(servers, file, program)["damage"] == "11"
