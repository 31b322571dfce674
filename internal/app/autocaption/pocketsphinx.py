"""A recognizer for `meshrelay caption` that uses Debian's python3-pocketsphinx and pocketsphinx-en-us.

The arguments are pairs of a decoder's file option and its path, such as -jsgf grammar.jsgf or -hmm DIRECTORY.
"""
import json
import os
import sys

from pocketsphinx import Decoder

MODEL_DIRECTORY = "/usr/share/pocketsphinx/model/en-us"
BYTES_PER_SECOND = 32000
BLOCK_BYTES = BYTES_PER_SECOND // 10
# The decoder detects speech this long after its start.
ONSET_SECONDS = 0.3


def create_decoder(arguments: list[str]) -> Decoder:
    if len(arguments) % 2:
        sys.exit(f"the arguments are {arguments}, expected pairs of an option and a path")
    options = dict(zip(arguments[::2], arguments[1::2]))
    defaults = {"-hmm": f"{MODEL_DIRECTORY}/en-us", "-dict": f"{MODEL_DIRECTORY}/cmudict-en-us.dict"}
    if "-jsgf" not in options:
        defaults["-lm"] = f"{MODEL_DIRECTORY}/en-us.lm.bin"
    config = Decoder.default_config()
    for name, path in (defaults | options).items():
        if name not in ("-hmm", "-dict", "-lm", "-jsgf") or not os.path.exists(path):
            sys.exit(f"the option is {name} {path}, expected -hmm, -dict, -lm or -jsgf and a path that exists")
        config.set_string(name, path)
    # The second pass would stall the input at the end of each utterance.
    config.set_boolean("-fwdflat", False)
    return Decoder(config)


def main() -> None:
    decoder = create_decoder(sys.argv[1:])
    decoder.start_utt()
    start, end = None, 0.0
    while block := sys.stdin.buffer.read(BLOCK_BYTES):
        decoder.process_raw(block, False, False)
        end += len(block) / BYTES_PER_SECOND
        is_in_speech = decoder.get_in_speech()
        if start is None and is_in_speech:
            start = max(end - ONSET_SECONDS, 0)
        result = {"end": end}
        if start is not None:
            if not is_in_speech:
                decoder.end_utt()
            hypothesis = decoder.hyp()
            result |= {"text": hypothesis.hypstr if hypothesis else "", "start": start, "is_final": not is_in_speech}
            if not is_in_speech:
                decoder.start_utt()
                start = None
        print(json.dumps(result), flush=True)


main()
