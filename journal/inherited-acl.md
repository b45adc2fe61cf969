# A key that inherits a reader from its folder

Date: 2027-01-10 · Kind: bug · Crate: cli · Status: stands

A tester (a model that wrote none of the code) read that a rotation gives the new key the old one's mode, and copies an ACL only
if the old key has one. But a new file has its folder's default ACL. A mode of 0600 masks those entries, and the copied 0640
turned them on, so a user whom the folder names could read the new key.

The same entries lay masked in every key from `keygen`. The manual tells root to lend a key to a group, and that `chmod` would
have turned them on too. A public file that is rewritten in place gained the folder's entries in the same way.

So the inherited ACL is now removed from every draft that is private or has a model, before it gets any right or any byte. Until
then its mode of 0600 keeps everyone else from opening it. Secret keys are the only private files that the commands write.

Removing it only in the branch that the tester named would have left `keygen` as it was. New public files and the data folder
keep what they inherit: they hold no secret, and an operator who sets a default ACL there means it, as for backups.

The test is `neither_a_private_file_nor_a_models_copy_inherits_a_reader_from_its_folder`.
