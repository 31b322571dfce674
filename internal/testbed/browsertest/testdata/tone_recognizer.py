"""A recognizer for tests, in which the word wN is a tone of 300 + 10 N Hz, for N up to 50.

It appends each word and the Unix milliseconds of its output to DIRECTORY/words. If DIRECTORY/crash or DIRECTORY/hang exists, it
removes that file and does so. Usage: tone_recognizer.py DIRECTORY
"""
import array
import json
import os
import sys
import time

SAMPLE_RATE = 16000
BLOCK_SAMPLE_COUNT = 800
QUIET_BLOCK_COUNT = 8
directory = sys.argv[1]


def detect_word(samples):
    """Returns the word if samples has one steady tone, or else None."""
    crossings = [index + samples[index] / (samples[index] - samples[index + 1]) for index in range(len(samples) - 1) if samples[index] < 0 <= samples[index + 1]]
    periods = [later - earlier for earlier, later in zip(crossings, crossings[1:])]
    if len(periods) < 10 or max(periods) > 1.15 * min(periods):
        return None
    number = (SAMPLE_RATE * len(periods) / sum(periods) - 300) / 10
    return f"w{round(number)}" if abs(number - round(number)) < 0.15 else None


def take_fault(name):
    try:
        os.remove(f"{directory}/{name}")
    except FileNotFoundError:
        return False
    return True


words, previous_word, start, end, quiet_count = [], None, 0.0, 0.0, 0
while len(block := sys.stdin.buffer.read(2 * BLOCK_SAMPLE_COUNT)) == 2 * BLOCK_SAMPLE_COUNT:
    if take_fault("crash"):
        sys.exit("planted crash")
    if take_fault("hang"):
        time.sleep(600)
    samples = array.array("h", block)
    end += BLOCK_SAMPLE_COUNT / SAMPLE_RATE
    quiet_count = 0 if max(samples) > 1000 else quiet_count + 1
    word = detect_word(samples) if quiet_count == 0 else None
    if word and word == previous_word and word not in words:
        start = start if words else max(end - 0.15, 0)
        words.append(word)
        with open(f"{directory}/words", "a") as log:
            print(word, int(time.time() * 1000), file=log)
    previous_word, is_final = word, quiet_count >= QUIET_BLOCK_COUNT
    print(json.dumps({"text": " ".join(words), "start": start, "end": end, "is_final": is_final}), flush=True)
    if is_final:
        words = []
