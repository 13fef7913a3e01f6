#include "net/handshake.h"

#include <algorithm>

namespace ferry {

Handshake::Handshake(const Bits256& farm_key, const Address& own, std::vector<Address> aliases)
    : farm_key_(farm_key), own_address_(sha256(bytes_of(own))), aliases_(std::move(aliases)) {}

Greeting Handshake::greet() const {
  Greeting greeting{.nonce = draw_secret()};
  std::ranges::copy(kKeyedHello, greeting.hello.begin());
  greeting.code = code("greeting", {greeting.nonce});
  return greeting;
}

std::optional<Handshake::Answer> Handshake::answer(const Greeting& greeting) const {
  if (!std::ranges::equal(greeting.hello, kKeyedHello) ||
      !same_secret(greeting.code, code("greeting", {greeting.nonce}))) {
    return std::nullopt;
  }
  const Bits256 nonce = draw_secret();
  const auto said = {greeting.nonce, nonce, own_address_};
  return Answer{{nonce, own_address_, code("challenge", said)}, LinkCipher(code("traffic", said))};
}

std::optional<LinkCipher> Handshake::conclude(const Greeting& sent, const Challenge& challenge,
                                              const Address& dialled) const {
  const auto said = {sent.nonce, challenge.nonce, challenge.address};
  const bool is_the_one =
      challenge.address == sha256(bytes_of(dialled)) ||
      (std::ranges::count(aliases_, dialled) > 0 && challenge.address != own_address_);
  if (!same_secret(challenge.code, code("challenge", said)) || !is_the_one) return std::nullopt;
  return LinkCipher(code("traffic", said));
}

Bits256 Handshake::code(std::string_view label, std::initializer_list<Bits256> parts) const {
  std::string text = std::string(kKeyedHello) + std::string(label) + '\0';
  for (const Bits256& part : parts) text += text_of(part);
  return hmac_sha256(farm_key_, bytes_of(text));
}

}  // namespace ferry
