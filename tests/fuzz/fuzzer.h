#pragma once

#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/sampling/random.h"

namespace ferry::fuzz {

// One way in for bytes from outside. Each NAME_fuzzer.cpp defines `kTarget`. See docs/fuzzing.md.
struct Target {
  // It may return, or throw an Error. Any other end is a finding.
  void (*attempt)(ByteView input);
  // Sound inputs, which between them use the whole format. None may throw.
  std::vector<Bytes> (*seeds)();
  // Changes an input without spoiling its structure, for three runs in four. It may be null.
  void (*mutate)(Bytes& input, Random& random) = nullptr;
};

extern const Target kTarget;

// Mutators. The first changes a word of a binary record, and the second a number in a text.
void mutate_word(Bytes& input, Random& random);
void mutate_number(Bytes& input, Random& random);

// Of the kind that limits are made of, as an integer or as a float.
uint32_t awkward_word(Random& random);

inline Bytes copy_of(ByteView bytes) { return {bytes.begin(), bytes.end()}; }
inline Bytes copy_of(std::string_view text) { return copy_of(bytes_of(text)); }
// From tests/fuzz/seeds.
Bytes seed_file(std::string_view name);

}  // namespace ferry::fuzz
