// A stream gives the same messages however it is cut up, and takes no more memory than it brings.

#include "base/error.h"
#include "fuzz/fuzzer.h"
#include "net/framing.h"
#include "store/byte_stream.h"

namespace ferry::fuzz {
namespace {

// And whether the stream was Ferry's.
std::pair<std::vector<Bytes>, bool> messages_in(ByteView stream, size_t piece_bytes,
                                                FrameReader frames) {
  std::vector<Bytes> messages;
  for (size_t fed = 0; fed < stream.size();) {
    const ByteView piece = stream.subspan(fed, std::min(piece_bytes, stream.size() - fed));
    if (!frames.feed(piece, [&](ByteView message) { messages.push_back(copy_of(message)); }))
      return {messages, false};
    fed += piece.size();
    FERRY_ASSERT(frames.held_bytes() <= 2 * fed);
  }
  return {messages, true};
}

// The same frames, right or wrong, from a node that has the key.
Bytes sealed(ByteView frames) {
  LinkCipher cipher({});
  Bytes stream;
  const auto add = [&](ByteView plain) {
    Bytes record = copy_of(plain);
    const LinkCipher::Tag tag = cipher.seal(record);
    append(stream, record);
    put(stream, tag);
  };
  for (ByteReader reader(frames); reader.rest().size() >= sizeof(FrameLength);) {
    const auto length = ByteReader(reader).get<FrameLength>();
    add(reader.take(sizeof length));
    if (length > reader.rest().size()) break;
    add(reader.take(length));
  }
  return stream;
}

void attempt(ByteView input) {
  ByteReader reader(input);
  const size_t piece_bytes = 1 + reader.get<uint8_t>();
  const ByteView plain = reader.rest();
  const auto whole = messages_in(plain, plain.size(), {});
  FERRY_ASSERT(messages_in(plain, piece_bytes, {}) == whole);

  const auto with_key = [] { return FrameReader(LinkCipher({})); };
  FERRY_ASSERT(messages_in(plain, piece_bytes, with_key()).first.empty());
  if (!text_of(plain).starts_with(kHello)) return;
  const Bytes stream = sealed(plain.subspan(kHello.size()));
  FERRY_ASSERT(messages_in(stream, piece_bytes, with_key()) == whole);
}

std::vector<Bytes> seeds() {
  Bytes input{2};
  append(input, bytes_of(kHello));
  for (const FrameLength length : {5, 0, 300}) {
    put(input, length);
    append(input, Bytes(length, 'x'));
  }
  return {input};
}

}  // namespace

const Target kTarget{attempt, seeds};

}  // namespace ferry::fuzz
