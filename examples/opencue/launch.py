#!/usr/bin/env python3
"""Launches an OpenCue job in which each frame is rendered by a Ferry farm.

    FERRY_FARM=/show/ann.json launch.py harbor /show/pan.json 1-24 /show/pan.####.exr --show demo
    FERRY_FARM=/show/ann.json launch.py /show/walk.usd 1001-1024 /show/walk.####.exr --show demo

OpenCue's hosts only read a stage, wait and fetch. They must see `ferry`, this folder, the farm file, the
stage, the shot and the output's folder where this machine does.
"""

import argparse
import getpass
import hashlib
import json
import os
import pathlib
import re
import shlex
import time
import uuid

import ferry

TASK = pathlib.Path(__file__).resolve().with_name("task.sh")

# A value that may name one of a shot's images, as it is or at some frame.
IMAGE = re.compile(rb'"(?:image|gobo|ies|-?\d+)"\s*:\s*("(?:\\["\\/bfnrt]|\\u[0-9a-fA-F]{4}|[^"\\\0-\x1f])*")')
# A comment, or a string, in which none starts.
COMMENT = re.compile(rb'("(?:\\.|[^"\\])*")|//[^\r\n]*|/\*.*?\*/', re.DOTALL)
# Ferry either puts the frame's number in such a place, or refuses the name.
FRAME_MARK = re.compile(r"#(?!\d)|@(?![^\W_])|%(0\d+[dig]|[dig]\b|\()|\$[\w{]|<.*>|{.*}")


def pins(shot_file: pathlib.Path) -> list[str]:
    """Each frame reads the shot and its images for itself, so it checks that they are those of the launch."""
    text = COMMENT.sub(rb"\1", shot_file.read_bytes())
    named = {shot_file.parent / json.loads(name.decode(errors="replace")) for name in IMAGE.findall(text)}
    files = [shot_file, *sorted(filter(os.path.isfile, named))]
    return [word for file in files for word in ("--pin", hashlib.sha256(file.read_bytes()).hexdigest(), str(file))]


def task_command(scene, shot_file, output):
    """Quoted, as OpenCue joins the words and gives them to a shell. A held scene goes by its id, and the frames
    compare what they read in a hidden file, or a push or a publish in mid-sequence would change the later frames."""
    farm = ferry.Farm()
    words = [str(TASK), *(pins(pathlib.Path(shot_file).absolute()) if shot_file else [])]
    if os.path.isfile(scene):
        # No frame has read the stage yet, so only this shows a save while the job is queued.
        words += [os.path.abspath(scene), "--saved-before", str(time.time())]
    else:
        words += [farm.scene(scene)["id"]]
    folder = next(filter(os.path.isdir, pathlib.Path(output).absolute().parents))
    words += ["--versions", str(folder / f".ferry-versions-{uuid.uuid4().hex}")]
    words += ["--farm", farm.file, "--output", os.path.abspath(output)]
    words += ["--shot", os.path.abspath(shot_file)] if shot_file else []
    return [shlex.quote(word) for word in words]


def shot_name(shot_file):
    """Cuebot refuses a name of under three characters, or one with spaces or most punctuation."""
    return re.sub(r"[^A-Za-z0-9.]", "_", shot_file.stem).ljust(3, "_")


def launch(show, shot, frames, command):
    import outline
    import outline.cuerun
    import outline.modules.shell

    job = outline.Outline("ferry", shot=shot, show=show, user=getpass.getuser())
    # A frame's PATH has only the system's folders, to which OpenCue's host adds the layer's.
    env = {"PATH": os.environ["PATH"]}
    job.add_layer(
        outline.modules.shell.Shell("ferry", command=command, range=frames, chunk=1, cores=1, env=env)
    )
    outline.cuerun.launch(job, use_pycuerun=False)


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("scene", help="an animated USD or glTF file, or a scene that the Ferry farm holds")
    parser.add_argument("shot", type=pathlib.Path, nargs="?", help="a shot file, which may have keys")
    parser.add_argument("frames", help="such as 1-24")
    parser.add_argument("output", help="with ####, %%04d or $F4 for the frame's number")
    parser.add_argument("--show", required=True, help="OpenCue's")
    arguments = parser.parse_args()
    if not FRAME_MARK.search(arguments.output):
        parser.error("every frame would be written to one file; put #### in its name")
    command = task_command(arguments.scene, arguments.shot, arguments.output)
    launch(arguments.show, shot_name(arguments.shot or pathlib.Path(arguments.scene)), arguments.frames, command)


if __name__ == "__main__":
    main()
