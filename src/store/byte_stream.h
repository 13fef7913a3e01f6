#pragma once

#include "base/byte_reader.h"
#include "render/film/film.h"

// The encoding of sums, in results and in tile states. Readers throw BadInput on malformed bytes.
namespace ferry {

// One byte for the sign and the span of bytes that are not zero, then those bytes.
void put_sum(Bytes& out, Sum sum);
// Throws BadInput unless `put_sum` can write it.
void require_in_range(Sum sum);
Sum get_sum(ByteReader& reader);
// Throws BadInput, and leaves the total alone, if it would become too big to be written.
void add_sum(ByteReader& reader, Sum& total);

// Writes a tile's sums, and then its parts.
void put_tile(Bytes& out, const TileSums& tile);
// Adds what `put_tile` wrote to a tile of the same rectangle and layout.
void add_tile(ByteReader& reader, TileSums& tile);

}  // namespace ferry
