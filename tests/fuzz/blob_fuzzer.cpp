// Any index, region, prototype, mask, texture or image is refused, or can be traced.

#include "fuzz/fuzzer.h"
#include "fuzz/specimen.h"

namespace ferry::fuzz {

const Target kTarget{[](ByteView input) { forged_specimen(input).trace(); }, faithful_forgeries,
                     mutate_word};

}  // namespace ferry::fuzz
