# An echoed secret entered the log, and a heading was a secret

**Found by** an independent test of access, `access-2` and `-15`.

**How it showed.** A provider's 400 quoted the key, which reached the log and the buyer. A webhook that was signed with the line `stripe_webhook_secret:` was taken.

**Cause.** Only errors passed the redactor. The webhooks' files had a reader of their own.

**Fix.** Each body passes `AnswerRedactor` where it arrives. The errors' rule, any eight characters of any header, was rejected for answers: it would turn a date that equals `Stripe-Version`, or the account's ID, into a wrong value. So it hides only the whole credentials of the answer's own request, within JSON's strings.
The first fix hid any sixteen characters of any receiver's credentials, and made wrong answers. An independent test of that fix found them: another JWT lost its common head (`rim-1`), and an address the domain of `X-Auth-Email` (`rim-7`).
`SecretLines` reads tokens and webhooks' secrets. It refuses a line that is framed as a label, or is only words beside a random one. The tokens' stricter form was rejected for webhooks, since a user may choose such a secret with any punctuation.

**Test.** `WebhookExchangesTest.anAnswerLosesItsCredentialsAndNothingElse`, and `WebhookRouteTest.aLineThatAPersonWroteIsNoSecret`.

**Cost.** One search of each answer's body.
