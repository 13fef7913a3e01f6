// Any list of layers is refused, or gives an automaton that agrees with each expression by itself.

#include "base/error.h"
#include "base/hash.h"
#include "fuzz/fuzzer.h"
#include "shading/paths/path_automaton.h"
#include "shading/shot/shot_json.h"

namespace ferry::fuzz {
namespace {

// So that a refusal is a finding.
void follow(const PathAutomaton& automaton, const std::string& text, size_t layer,
            uint64_t seed) noexcept {
  std::vector<std::string> labels;
  const PathExpression alone(text, labels);
  PathExpression::Places places = alone.start();
  PathAutomaton::State state = 0;
  for (int step = 0; step < 8; ++step) {
    FERRY_ASSERT(((automaton.with_glow(state) >> layer & 1) != 0) ==
                 alone.ends_with(places, PathExpression::kGlow));
    const auto event = static_cast<int>(scramble(seed + step) % kPathEvents);
    places = alone.after(places, event);
    state = automaton.after(state, static_cast<PathEvent>(event));
    FERRY_ASSERT(state < automaton.state_count());
  }
}

void attempt(ByteView input) {
  const std::string groups[] = {"default", "key"};
  const std::vector<PathLayer> layers = path_layers_of(parse_aovs(text_of(input)), groups);
  const PathAutomaton automaton(layers);
  for (size_t i = 0; i < layers.size(); ++i)
    follow(automaton, layers[i].expression, i, hash_bytes(input));
}

std::vector<Bytes> seeds() {
  return {copy_of("diffuse,direct_*,coat,late=C<RD>{2,3}[<L.'key'>O]"),
          copy_of("a_*=C(<TS>|V)+ [^D]? .* L,b=(C<RG[^'coat''sheen']>.{1,}B)|CO")};
}

}  // namespace

const Target kTarget{attempt, seeds, mutate_number};

}  // namespace ferry::fuzz
