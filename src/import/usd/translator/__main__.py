"""Ferry's USD translator. It composes a stage with Pixar's library, and writes what the stage shows to
standard output as the records that ../records.h describes.

Its one argument is a `Request` in JSON. The same stage and request always give the same records.
"""

import gc
import json
import os
import signal
import sys

# The libraries read these as they load.
os.environ["OPENBLAS_NUM_THREADS"] = "1"
os.environ["USD_SHADE_MATERIAL_BINDING_API_CHECK"] = "allowMissingAPI"


def main():
    from studio.python import prepare

    prepare()
    from sharing.processes import end_with_parent

    end_with_parent()
    from composition.changes import note_failure, report_files
    from request import Request
    from stream import NoRoom, StageError, Stream, blaming
    from translation import translate
    from writing.layer import write_layer

    gc.set_threshold(50_000)  # Its default goes over the lists of a large stage again and again.
    # Ferry ends the translator, or closes its pipe, when it has no more use for it.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)
    # Whatever a library prints must not get among the records.
    output = os.fdopen(os.dup(sys.stdout.fileno()), "wb")
    os.dup2(sys.stderr.fileno(), sys.stdout.fileno())

    stream = Stream(output)
    try:
        with blaming("cannot be read"):
            request = Request(**json.loads(sys.argv[1]))
            (write_layer if request.task else translate)(request, stream)
    except StageError as error:
        note_failure(str(error))
        report_files(stream)
        stream.write("error", text=str(error))
    except NoRoom as error:
        stream.write("no_room", text=str(error))
    output.flush()
    os._exit(0)  # Taking a large stage apart would only cost time.


main()
