#include "fuzz/fuzzer.h"

#include <fmt/format.h>
#include <google/protobuf/stubs/logging.h>
#include <tbb/global_control.h>

#include <algorithm>
#include <cstring>

#include "base/error.h"
#include "base/math/math.h"
#include "base/system/file.h"
#include "support/temporary_folder.h"

namespace ferry::fuzz {
namespace {

constexpr auto kAwkwardIntegers = std::to_array<uint32_t>(
    {0, 32, 256, 8192, 1 << 15, 1 << 16, 1 << 24, 1 << 28, 1 << 30, 1U << 31});
constexpr auto kAwkwardFloats =
    std::to_array<float>({0, 1e-45f, 1e-38f, 1e-20f, 1e-7f, 0.5f, 1, 2, 1e7f, 1e19f, 3.4e38f,
                          kInfinity, std::numeric_limits<float>::quiet_NaN()});
constexpr auto kAwkwardNumbers = std::to_array<std::string_view>(
    {"0",    "1",     "2",     "3",      "4",          "7",          "0.5",
     "90",   "180",   "255",   "65536",  "2147483648", "4294967295", "18446744073709551615",
     "1e-7", "1e-12", "1e-45", "1e-300", "1e12",       "1e24",       "3e38",
     "1e300"});

auto one_of(const auto& choices, Random& random) { return choices[random.below(choices.size())]; }

void attempt_or_refuse(ByteView input) {
  try {
    kTarget.attempt(input);
  } catch (const Error&) {
    return;
  }
}

void mutate_blindly(Bytes& input, Random& random) {
  if (input.empty()) return;
  if (kTarget.mutate != nullptr && random.chance(0.75f)) return kTarget.mutate(input, random);
  const size_t place = random.below(input.size());
  random.chance(0.1f) ? input.resize(place) : void(input[place] = random.bits());
}

// Coverage varies a little with addresses, so libFuzzer's choices differ even under one seed. These
// depend on nothing but the seeds.
void try_fixed_inputs(const std::vector<Bytes>& seeds, uint32_t count) {
  Random random(1);
  while (count-- > 0) {
    Bytes input = one_of(seeds, random);
    do mutate_blindly(input, random);
    while (random.chance(0.5f));
    attempt_or_refuse(input);
  }
}

// As libFuzzer's option.
std::string write_seeds(const std::vector<Bytes>& seeds) {
  static const testing::TemporaryFolder folder;
  std::vector<std::string> paths;
  for (const Bytes& seed : seeds) {
    paths.push_back(folder / std::to_string(paths.size()));
    File::create(paths.back()).append(seed);
  }
  return fmt::format("-seed_inputs={}", fmt::join(paths, ","));
}

}  // namespace

uint32_t awkward_word(Random& random) {
  switch (random.below(4)) {
    case 0: return random.below(8);
    case 1: return one_of(kAwkwardIntegers, random) - random.below(2);
    case 2: return std::bit_cast<uint32_t>(one_of(kAwkwardFloats, random));
    default: return std::bit_cast<uint32_t>(-one_of(kAwkwardFloats, random));
  }
}

void mutate_word(Bytes& input, Random& random) {
  if (input.size() < 4) return;
  const size_t place = size_t{4} * random.below(input.size() / 4);
  if (random.chance(0.3f)) {
    input[place + random.below(4)] += random.below(5) - 2;
    return;
  }
  const uint32_t word = awkward_word(random);
  std::memcpy(&input[place], &word, sizeof word);
}

void mutate_number(Bytes& input, Random& random) {
  const auto is_numeric = [](uint8_t letter) { return std::isdigit(letter) || letter == '.'; };
  const auto follows_gap = [&](uint8_t before, uint8_t letter) {
    return std::isdigit(letter) && !std::isalnum(before) && before != '.';
  };
  const auto gap =
      std::adjacent_find(input.begin() + random.below(input.size()), input.end(), follows_gap);
  if (gap == input.end()) return;
  std::string number(random.chance(0.2f) ? 1 : 0, '-');
  number += one_of(kAwkwardNumbers, random);
  const auto place = input.erase(gap + 1, std::find_if_not(gap + 1, input.end(), is_numeric));
  input.insert(place, number.begin(), number.end());
}

Bytes seed_file(std::string_view name) {
  return read_file(std::filesystem::path(FERRY_SEEDS) / name);
}

}  // namespace ferry::fuzz

// NOLINTBEGIN(readability-identifier-naming): the libraries chose these.
extern "C" {

size_t LLVMFuzzerMutate(uint8_t* data, size_t size, size_t max_size);

// For the stack of a failed assertion, when libFuzzer is not in charge.
const char* __asan_default_options() { return "handle_abort=1"; }

int LLVMFuzzerInitialize(int* count, char*** arguments) {
  // With one thread, an input's coverage is the same every time.
  static const tbb::global_control one_thread(tbb::global_control::max_allowed_parallelism, 1);
  google::protobuf::SetLogHandler(nullptr);
  const std::vector<ferry::Bytes> sound = ferry::fuzz::kTarget.seeds();
  for (const ferry::Bytes& seed : sound) ferry::fuzz::kTarget.attempt(seed);
  if (*count == 3 && (*arguments)[1] == std::string_view("--fixed")) {
    ferry::fuzz::try_fixed_inputs(sound, std::stoul((*arguments)[2]));
    std::exit(EXIT_SUCCESS);
  }
  static std::string seeds = ferry::fuzz::write_seeds(sound);
  // With the coverage of a whole farm, that schedule takes three times as long as the runs.
  static std::string schedule = "-entropic=0";
  static std::vector<char*> all(*arguments, *arguments + *count);
  all.insert(all.begin() + 1, {seeds.data(), schedule.data()});
  *arguments = all.data();
  *count = static_cast<int>(all.size());
  return 0;
}

int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  ferry::fuzz::attempt_or_refuse({data, size});
  return 0;
}

size_t LLVMFuzzerCustomMutator(uint8_t* data, size_t size, size_t max_size, unsigned seed) {
  ferry::Random random(seed);
  if (ferry::fuzz::kTarget.mutate == nullptr || random.chance(0.25f))
    return LLVMFuzzerMutate(data, size, max_size);
  ferry::Bytes input(data, data + size);
  ferry::fuzz::kTarget.mutate(input, random);
  return std::copy_n(input.begin(), std::min(input.size(), max_size), data) - data;
}
}
// NOLINTEND(readability-identifier-naming)
